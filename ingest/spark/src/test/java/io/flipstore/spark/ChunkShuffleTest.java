package io.flipstore.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.DictionarySelector;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.ValueDictionary;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import io.flipstore.objectstore.BaseFiles;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.partitioner.PartitionPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkShuffleTest {
  private static final SharedList NO_LIST = new SharedList(null, "table", "");
  @AutoClose private static final SparkSession SESSION = ExportJob.createLocalSession();
  private static final int PARTITION_COUNT = 6;
  private static final long HASH_SEED = 3;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"2, 1, 2", "2, 9000000000, 6", "4, 1, 6", "12, 1, 6"})
  void filesDoNotDependOnPredictedShardCount(int shardCount, long rawBytes, int expectedShardCount)
      throws IOException {
    ChunkShuffle shards = shuffleRows(shardCount).alignShards(PARTITION_COUNT, rawBytes);

    assertThat(shards.shardCount()).isEqualTo(expectedShardCount);
    assertThat(producePartitions(shards))
        .hasSize(PARTITION_COUNT)
        .isEqualTo(producePartitions(shuffleRows(PARTITION_COUNT)));
  }

  @Test
  void dictionaryDoesNotDependOnShardCount() throws IOException {
    assertThat(chooseDictionary(shuffleRows(12)))
        .isEqualTo(chooseDictionary(shuffleRows(1)))
        .isNotEqualTo(ValueDictionary.NONE);
  }

  private static ValueDictionary chooseDictionary(ChunkShuffle shards) throws IOException {
    return DictionarySelector.chooseDictionary(
        shards.readSample(NO_LIST), 10_000, ValueDictionary.NONE);
  }

  /** Some values exceed a chunk. */
  private static ChunkShuffle shuffleRows(int shardCount) throws IOException {
    Header header = new Header("DataFrame", List.of("key", "value"), "");
    SparkRecords records =
        EncodedRows.selectRows(
            SESSION
                .range(0, 10_000, 1, 2)
                .selectExpr(
                    "id AS key", "repeat('v', if(id % 1000 = 0, 70000, id % 200)) AS value"),
            ColumnSelection.selectColumns(header, null, List.of(), LiveManifestLookup.NONE)
                .mapColumns(header));
    ChunkShuffle shuffle =
        ChunkShuffle.shuffleRecords(records.openReaders(), HASH_SEED, shardCount);
    assertThat(shuffle.readInput(records).totals().getRecordCount()).isEqualTo(10_000);
    return shuffle;
  }

  private List<PartitionInfo> producePartitions(ChunkShuffle shards) throws IOException {
    PartitionTask task =
        new PartitionTask(
            null,
            new PartitionPlan("table", 1, HASH_SEED, PARTITION_COUNT, BaseFiles.NONE),
            shards.shardCount(),
            /* shardBytes= */ 1,
            NO_LIST);
    List<byte[]>[] chunks =
        shards.chunks().collectPartitions(IntStream.range(0, shards.shardCount()).toArray());
    List<PartitionInfo> partitions = new ArrayList<>();
    for (int shard = 0; shard < chunks.length; shard++) {
      task.produceShard(shard, chunks[shard].iterator(), directory, new InMemoryBlobStore())
          .partitions()
          .forEach(result -> partitions.add(result.getInfo()));
    }
    assertThat(partitions.stream().mapToLong(PartitionInfo::recordCount).sum()).isEqualTo(10_000);
    return partitions;
  }
}
