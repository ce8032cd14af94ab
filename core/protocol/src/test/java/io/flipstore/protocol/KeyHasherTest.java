package io.flipstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class KeyHasherTest {
  @Test
  void matchesXxh3ReferenceValue() {
    assertThat(new KeyHasher(0).hashKey(new byte[0])).isEqualTo(0x2D06800538D394C2L);
  }

  @Property
  void partitionsFollowUnsignedHashOrder(
      @ForAll long first,
      @ForAll long second,
      @ForAll @IntRange(min = 1, max = Limits.MAX_PARTITION_COUNT) int partitionCount) {
    boolean isOrdered = Long.compareUnsigned(first, second) <= 0;
    int lower = KeyHasher.getPartition(isOrdered ? first : second, partitionCount);
    int upper = KeyHasher.getPartition(isOrdered ? second : first, partitionCount);
    assertThat(lower).isBetween(0, upper);
    assertThat(upper).isLessThan(partitionCount);
  }
}
