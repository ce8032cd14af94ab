# Spark changed INT96 timestamps and the values of some Avro types

**Found by.** A model testing the clients and connectors, as a lead. A comparison of both builders on 53 small inputs of PyArrow and fastavro, on
Spark 3.5 and 4.3, showed the other types, and so did a model testing the builders (`builders4-7`).

**Symptom.** With exit code 0, Spark dropped the nanoseconds of an INT96 timestamp, stored a union as `{"member0":"x","member1":null}`, widened the
float 0.1 of a union to 0.10000000149011612, and stored times, nanosecond timestamps, `big-decimal` and `fixed` UUIDs as their integers or bytes.

**Cause.** Spark has no type for these values.

**Fix.** `Int96Check` reads the stored INT96 columns of files that Spark did not write, and refuses a value with nanoseconds. `AvroSummary` refuses
those Avro types in a stored column, unless the user passes `avroSchema`. Each of the 53 inputs now gives the same records in both builders, or is refused on Spark.

**Cost.** Such input needs `flipstore build` or a DataFrame. INT96 columns are read once more, which was not timed.

**Test.** `SparkFileChecksTest`: `refusesInt96TimestampOnlyIfItHasNanoseconds`, `refusesAvroTypeWhoseValuesSparkChanges` and `acceptsAvroTypeWhoseValuesSparkKeeps`.
