package io.flipstore.cli.bench;

import io.flipstore.bench.SwapStep;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

final class SwapStepConverter implements ITypeConverter<SwapStep> {
  @Override
  public SwapStep convert(String text) {
    try {
      return SwapStep.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
