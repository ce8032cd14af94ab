package io.flipstore.load.generator;

/** A target, its index in the load process, its name in histories and the recorder of its zone. */
record LoadClient(int index, String name, LoadTarget target, ZoneRecorder recorder) {}
