package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;

/**
 * Refuses requests that a web page causes. Browsers mark cross-site requests with {@code Origin} or
 * {@code Sec-Fetch-Site}, and a page that rebinds its DNS name to loopback sends that name as
 * {@code Host}.
 *
 * @param isHostChecked whether the port's only protection is that it listens on loopback
 */
record BrowserGuard(boolean isHostChecked) {
  private static final AsciiString SEC_FETCH_SITE = AsciiString.cached("sec-fetch-site");

  void checkHeaders(HttpHeaders headers) {
    String site = headers.get(SEC_FETCH_SITE);
    if (headers.contains(HttpHeaderNames.ORIGIN) || (site != null && !site.equals("none"))) {
      throw new HttpException(403, "browser_request", "Requests from web pages are refused");
    }
    String host = headers.get(HttpHeaderNames.HOST);
    if (isHostChecked && host != null && !isLocalhostOrAddress(host)) {
      throw new HttpException(
          403, "browser_request", "The Host header must be localhost or an IP address");
    }
  }

  private static boolean isLocalhostOrAddress(String authority) {
    int portIndex = authority.lastIndexOf(':');
    String host =
        portIndex > authority.lastIndexOf(']') ? authority.substring(0, portIndex) : authority;
    return NetUtil.isValidIpV4Address(host)
        || AsciiString.contentEqualsIgnoreCase(host, "localhost")
        || NetUtil.isValidIpV6Address(host);
  }
}
