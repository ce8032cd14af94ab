package io.flipstore.adminapi.admin;

import io.flipstore.runtime.http.HttpException;
import java.util.Arrays;
import java.util.Locale;

/** A typed failure of a coordinator API call. The message is meant for users. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The kind of failure. Its lower-case name is the {@code code} of the HTTP error body. */
  public enum Code {
    INVALID_REQUEST(400),
    API_VERSION_MISMATCH(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    /** The request is valid, and the cluster's state does not allow it. */
    REJECTED(409),
    INTERNAL_ERROR(500),
    BLOB_STORE_ERROR(502),
    /** No leader confirmed the request. It may have taken effect, and is safe to send again. */
    UNAVAILABLE(503);

    private final int httpStatus;

    Code(int httpStatus) {
      this.httpStatus = httpStatus;
    }
  }

  private final Code code;

  public AdminException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public static AdminException fromHttpException(HttpException error) {
    Code code =
        Arrays.stream(Code.values())
            .filter(candidate -> candidate.name().equalsIgnoreCase(error.getCode()))
            .findFirst()
            .orElse(error.getStatus() < 500 ? Code.INVALID_REQUEST : Code.INTERNAL_ERROR);
    return new AdminException(code, String.valueOf(error.getMessage()));
  }

  public Code getCode() {
    return code;
  }

  public HttpException toHttpException() {
    return new HttpException(
        code.httpStatus, code.name().toLowerCase(Locale.ROOT), String.valueOf(getMessage()));
  }
}
