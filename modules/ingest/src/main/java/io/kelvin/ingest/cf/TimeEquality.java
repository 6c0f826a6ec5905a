package io.kelvin.ingest.cf;

import static io.kelvin.ingest.cf.TimeRule.MILLIS_PER_DAY;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.layout.TimeExpression.Role;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Compares the times that rules give to the readings. A rule that fails equals no other. */
record TimeEquality(ReadingSpace space, ReadingValues values) {
  /** Times that differ by less are equal: products often repeat a time without its fraction. */
  private static final double TOLERANCE_MILLIS = 1000;

  private static final double UNIX_EPOCH_MJD = 40_587;
  private static final double UNIX_EPOCH_JULIAN_DATE = 2_440_587.5;

  /** A way to state a time, or a part of it, as a number whose unit is {@code millisPerUnit}. */
  private record Encoding(double millisPerUnit, DoubleUnaryOperator encoder) {
    static Encoding ofCount(double millisPerUnit, double periodMillis) {
      return new Encoding(
          millisPerUnit,
          millis -> (millis - Math.floor(millis / periodMillis) * periodMillis) / millisPerUnit);
    }

    static Encoding ofEpoch(double millisPerUnit, double unixEpoch) {
      return new Encoding(millisPerUnit, millis -> millis / millisPerUnit + unixEpoch);
    }

    static Encoding ofFields(double millisPerUnit, ToDoubleFunction<LocalDateTime> encoder) {
      return new Encoding(
          millisPerUnit,
          millis ->
              encoder.applyAsDouble(
                  LocalDateTime.ofInstant(Instant.ofEpochMilli((long) millis), ZoneOffset.UTC)));
    }

    /** Returns whether {@code value} encodes {@code millis}, with or without its fraction. */
    boolean matches(double millis, double value) {
      if (Double.isNaN(millis) || Double.isNaN(value)) {
        return true;
      }
      double expected = encoder.applyAsDouble(millis);
      return value == Math.floor(expected)
          || Math.abs(value - expected) * millisPerUnit < Math.min(millisPerUnit, TOLERANCE_MILLIS);
    }
  }

  private static final List<Encoding> ENCODINGS =
      List.of(
          Encoding.ofCount(3_600_000, MILLIS_PER_DAY),
          Encoding.ofCount(60_000, MILLIS_PER_DAY),
          Encoding.ofCount(60_000, 3_600_000),
          Encoding.ofCount(1000, MILLIS_PER_DAY),
          Encoding.ofCount(1000, 60_000),
          Encoding.ofCount(1, MILLIS_PER_DAY),
          Encoding.ofEpoch(1000, 0),
          Encoding.ofEpoch(1, 0),
          Encoding.ofEpoch(MILLIS_PER_DAY, UNIX_EPOCH_MJD),
          Encoding.ofEpoch(MILLIS_PER_DAY, UNIX_EPOCH_JULIAN_DATE),
          Encoding.ofFields(366 * MILLIS_PER_DAY, LocalDateTime::getYear),
          Encoding.ofFields(
              MILLIS_PER_DAY,
              time -> time.getYear() * 1e4 + time.getMonthValue() * 100 + time.getDayOfMonth()),
          Encoding.ofFields(
              1000, time -> time.getHour() * 1e4 + time.getMinute() * 100 + time.getSecond()),
          Encoding.ofFields(
              3_600_000,
              time ->
                  time.getYear() * 1e6
                      + time.getMonthValue() * 1e4
                      + time.getDayOfMonth() * 100
                      + time.getHour()),
          Encoding.ofFields(60_000, time -> time.getHour() * 100 + time.getMinute()));

  /** These are small numbers even at midnight, so only a field of that name is tested for them. */
  private static List<Encoding> findFieldEncodings(SourceVariable field) {
    Role role = TimeVariables.findFieldRole(field).orElse(Role.TIME);
    if (role == Role.MILLISECOND) {
      return List.of(Encoding.ofCount(1, 1000), Encoding.ofCount(1, MILLIS_PER_DAY));
    } else if (role == Role.MONTH) {
      return List.of(Encoding.ofFields(MILLIS_PER_DAY, LocalDateTime::getMonthValue));
    }
    return role == Role.DAY || role == Role.DAY_OF_YEAR
        ? List.of(
            Encoding.ofFields(MILLIS_PER_DAY, LocalDateTime::getDayOfMonth),
            Encoding.ofFields(
                MILLIS_PER_DAY,
                time ->
                    time.getDayOfYear() + time.toLocalTime().toNanoOfDay() / 1e6 / MILLIS_PER_DAY))
        : ENCODINGS.stream()
            .filter(
                encoding ->
                    role == Role.YEAR
                        || TimeVariables.findMillisPerUnit(field).orElse(encoding.millisPerUnit())
                            == encoding.millisPerUnit())
            .toList();
  }

  /** Returns whether each time of {@code other} is that of {@code chosen}. */
  boolean hasSameTimes(TimeRule chosen, TimeRule other) {
    ReadingSpace chosenSpace = chosen.extendSpace(space);
    if (!other.extendSpace(chosenSpace).equals(chosenSpace)) {
      return false;
    }
    double relativeError =
        other.inputs().stream().anyMatch(input -> input.type() == PackedType.FLOAT32) ? 0x1p-23 : 0;
    double epochMillis =
        relativeError == 0 || other.inputs().size() != 1
            ? Double.NaN
            : other.createFormula().applyAsDouble(new double[1]);
    return test(
        chosen,
        other,
        pairs ->
            pairs.allMatch(
                (time, otherTime) ->
                    Double.isNaN(otherTime)
                        || Math.abs(time - otherTime) < TOLERANCE_MILLIS
                        || Math.abs(time - otherTime)
                            <= Math.abs(otherTime - epochMillis) * relativeError));
  }

  boolean hasIdenticalTimes(TimeRule first, TimeRule second) {
    return first.extendSpace(space).equals(second.extendSpace(space))
        && test(first, second, pairs -> Arrays.equals(pairs.first(), pairs.second()));
  }

  /** Returns whether {@code other} is {@code chosen} without its seconds, minutes or hours. */
  boolean isTruncation(TimeRule chosen, TimeRule other) {
    return test(
        chosen,
        other,
        pairs ->
            DoubleStream.of(60_000, 3_600_000, MILLIS_PER_DAY)
                .anyMatch(
                    unit ->
                        pairs.allMatch(
                            (time, coarse) ->
                                Double.isNaN(coarse) || coarse == Math.floor(time / unit) * unit)));
  }

  /** Returns whether {@code part}, which has no epoch, holds nothing that {@code chosen} lacks. */
  boolean isRestatedBy(TimeRule chosen, SourceVariable part) {
    return test(
        chosen,
        createValuesRule(part),
        pairs ->
            findFieldEncodings(part).stream()
                .anyMatch(encoding -> pairs.allMatch(encoding::matches)));
  }

  boolean isConstantWhereChosenIs(TimeRule chosen, SourceVariable other) {
    return other.getElementCount() == 1
        || test(chosen, createValuesRule(other), ReadingValues.Pairs::isSecondConstantWhereFirstIs);
  }

  boolean isAtMidnight(TimeRule rule) {
    return test(
        rule,
        rule,
        pairs -> pairs.allMatch((millis, _) -> !(Math.abs(millis % MILLIS_PER_DAY) > 0)));
  }

  private static TimeRule createValuesRule(SourceVariable variable) {
    return TimeRule.ofValues(
        TextTimes.isText(variable) ? TextTimes.convertToComparable(variable) : variable);
  }

  private boolean test(TimeRule first, TimeRule second, Predicate<ReadingValues.Pairs> condition) {
    try {
      return condition.test(values.pair(space, first, second));
    } catch (KelvinException _) {
      return false;
    }
  }
}
