/** Selects and reads the fields of values that are JSON objects. */
package io.flipstore.protocol.fields;
