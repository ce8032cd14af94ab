package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.fields.JsonMemberCursor;

/** Writes a value that is a JSON object as a Redis hash. A null member is no field of the hash. */
record RespHashWriter(RespWriter writer) {
  /** Writes the reply to HMGET, or to HGET if {@code isArray} is false. */
  void writeFields(LookupResult result, FieldSelection fields, boolean isArray) {
    byte[][] texts = fields.extractFields(getObject(result));
    if (texts == null) {
      writeTypeError();
      return;
    }
    if (isArray) {
      writer.writeArrayHeader(texts.length);
    }
    for (byte[] text : texts) {
      writer.writeBytes(text);
    }
  }

  void writeAllFields(LookupResult result) {
    JsonMemberCursor members = new JsonMemberCursor(getObject(result));
    int fieldCount = 0;
    while (members.nextMember()) {
      fieldCount += members.isNull() ? 0 : 1;
    }
    if (!members.isObject()) {
      writeTypeError();
      return;
    }
    writer.writeMapHeader(fieldCount);
    for (members = new JsonMemberCursor(getObject(result)); members.nextMember(); ) {
      if (!members.isNull()) {
        writer.writeBytes(members.copyName());
        writer.writeBytes(members.copyValue());
      }
    }
  }

  /** As in Redis, an absent key reads as an empty hash. */
  private static byte[] getObject(LookupResult result) {
    return result.isPresent() ? result.value() : new byte[] {'{', '}'};
  }

  private void writeTypeError() {
    writer.writeError(GatewayErrors.createValueTypeError());
  }
}
