package io.flipstore.cli.bench;

import io.flipstore.bench.SwapStep;
import io.flipstore.cli.ParsingConverter;

final class SwapStepConverter extends ParsingConverter<SwapStep> {
  SwapStepConverter() {
    super(SwapStep::parse);
  }
}
