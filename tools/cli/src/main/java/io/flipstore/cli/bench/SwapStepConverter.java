package io.flipstore.cli.bench;

import io.flipstore.cli.ParsingConverter;
import io.flipstore.load.SwapStep;

final class SwapStepConverter extends ParsingConverter<SwapStep> {
  SwapStepConverter() {
    super(SwapStep::parse);
  }
}
