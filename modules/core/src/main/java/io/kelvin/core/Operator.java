package io.kelvin.core;

import java.util.Locale;

/**
 * The operations of the expression language, with their scalar definition.
 *
 * <p>NaN is the missing value. No operand and no result is infinite or -0.0.
 */
public enum Operator {
  NEGATE(1, 1, false),
  ADD(2, 1, false),
  SUBTRACT(2, 1, false),
  MULTIPLY(2, 1, false),
  DIVIDE(2, 2, false),
  FLOOR_DIVIDE(2, 60, false),
  /** The {@code //} of {@link LanguageVersion#V0}, which can round a large quotient up. */
  FLOOR_DIVIDE_V0(2, 60, false),
  MODULO(2, 50, false),
  POWER(2, 400, false),
  BIT_NOT(1, 10, false),
  BIT_AND(2, 2, false),
  BIT_OR(2, 2, false),
  BIT_XOR(2, 2, false),
  SHIFT_LEFT(2, 10, false),
  SHIFT_RIGHT(2, 2, false),
  LESS(2, 1, false),
  LESS_EQUAL(2, 1, false),
  GREATER(2, 1, false),
  GREATER_EQUAL(2, 1, false),
  EQUAL(2, 1, false),
  NOT_EQUAL(2, 1, false),
  NOT(1, 1, false),
  AND(2, 1, false),
  OR(2, 1, false),
  /** {@code second if first else third}. */
  CONDITIONAL(3, 2, false),
  /** Subtracts 360 from a longitude of at least 180. */
  WRAP_LONGITUDE(1, 1, false),
  ABS(1, 1, true),
  SQRT(1, 3, true),
  FLOOR(1, 1, true),
  CEIL(1, 1, true),
  ROUND(1, 1, true),
  MIN(2, 1, true),
  MAX(2, 1, true),
  ISNAN(1, 1, true),
  EXP(1, 100, true),
  EXPM1(1, 100, true),
  LOG(1, 100, true),
  LOG10(1, 120, true),
  LOG1P(1, 100, true),
  CBRT(1, 100, true),
  SIN(1, 100, true),
  COS(1, 100, true),
  TAN(1, 150, true),
  ASIN(1, 100, true),
  ACOS(1, 100, true),
  ATAN(1, 100, true),
  ATAN2(2, 150, true),
  SINH(1, 150, true),
  COSH(1, 150, true),
  TANH(1, 150, true),
  HYPOT(2, 60, true),
  RADIANS(1, 5, true),
  DEGREES(1, 5, true);

  private final int operandCount;
  private final int cost;
  private final boolean isFunction;

  Operator(int operandCount, int cost, boolean isFunction) {
    this.operandCount = operandCount;
    this.cost = cost;
    this.isFunction = isFunction;
  }

  public int getOperandCount() {
    return operandCount;
  }

  /** Returns the approximate time per reading, in units of one vector addition. */
  public int getCost() {
    return cost;
  }

  /** Returns whether expressions call this operator by {@link #getFunctionName()}. */
  boolean isFunction() {
    return isFunction;
  }

  boolean isBitOperation() {
    return switch (this) {
      case BIT_NOT, BIT_AND, BIT_OR, BIT_XOR, SHIFT_LEFT, SHIFT_RIGHT -> true;
      default -> false;
    };
  }

  String getFunctionName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Applies the operator to its first {@link #getOperandCount()} arguments. */
  public double apply(double first, double second, double third) {
    boolean hasMissingOperand = Double.isNaN(first) || (operandCount == 2 && Double.isNaN(second));
    return switch (this) {
      case ISNAN -> hasMissingOperand ? 1 : 0;
      case AND -> first == 0 || second == 0 ? 0 : hasMissingOperand ? Double.NaN : 1;
      case OR ->
          Math.abs(first) > 0 || Math.abs(second) > 0 ? 1 : hasMissingOperand ? Double.NaN : 0;
      case CONDITIONAL -> hasMissingOperand ? Double.NaN : first != 0 ? second : third;
      default -> {
        double result = hasMissingOperand ? Double.NaN : applyToPresent(first, second);
        yield Double.isInfinite(result) ? Double.NaN : result + 0.0;
      }
    };
  }

  private double applyToPresent(double first, double second) {
    return switch (this) {
      case NEGATE -> -first;
      case ADD -> first + second;
      case SUBTRACT -> first - second;
      case MULTIPLY -> first * second;
      case DIVIDE -> first / second;
      case FLOOR_DIVIDE -> computeFloorQuotient(first, second);
      case FLOOR_DIVIDE_V0 -> Math.rint((first - computeModulo(first, second)) / second);
      case MODULO -> computeModulo(first, second);
      case POWER -> StrictMath.pow(first, second);
      case BIT_NOT -> (double) ~truncate(first);
      case BIT_AND -> (double) (truncate(first) & truncate(second));
      case BIT_OR -> (double) (truncate(first) | truncate(second));
      case BIT_XOR -> (double) (truncate(first) ^ truncate(second));
      case SHIFT_LEFT -> isShiftCount(second) ? (double) (truncate(first) << (int) second) : 0;
      case SHIFT_RIGHT -> (double) (truncate(first) >> (isShiftCount(second) ? (int) second : 63));
      case LESS -> first < second ? 1 : 0;
      case LESS_EQUAL -> first <= second ? 1 : 0;
      case GREATER -> first > second ? 1 : 0;
      case GREATER_EQUAL -> first >= second ? 1 : 0;
      case EQUAL -> first == second ? 1 : 0;
      case NOT_EQUAL -> first != second ? 1 : 0;
      case NOT -> first == 0 ? 1 : 0;
      case WRAP_LONGITUDE -> first >= 180 ? first - 360 : first;
      case ABS -> Math.abs(first);
      case SQRT -> Math.sqrt(first);
      case FLOOR -> Math.floor(first);
      case CEIL -> Math.ceil(first);
      case ROUND -> Math.rint(first);
      case MIN -> Math.min(first, second);
      case MAX -> Math.max(first, second);
      case EXP -> StrictMath.exp(first);
      case EXPM1 -> StrictMath.expm1(first);
      case LOG -> StrictMath.log(first);
      case LOG10 -> StrictMath.log10(first);
      case LOG1P -> StrictMath.log1p(first);
      case CBRT -> StrictMath.cbrt(first);
      case SIN -> StrictMath.sin(first);
      case COS -> StrictMath.cos(first);
      case TAN -> StrictMath.tan(first);
      case ASIN -> StrictMath.asin(first);
      case ACOS -> StrictMath.acos(first);
      case ATAN -> StrictMath.atan(first);
      case ATAN2 -> StrictMath.atan2(first, second);
      case SINH -> StrictMath.sinh(first);
      case COSH -> StrictMath.cosh(first);
      case TANH -> StrictMath.tanh(first);
      case HYPOT -> StrictMath.hypot(first, second);
      case RADIANS -> StrictMath.toRadians(first);
      case DEGREES -> StrictMath.toDegrees(first);
      case ISNAN, AND, OR, CONDITIONAL -> throw new AssertionError(this);
    };
  }

  /** Truncates toward zero; a value outside the 64-bit range becomes -2^63, as in NumPy on x86. */
  static long truncate(double value) {
    return value >= 0x1p63 ? Long.MIN_VALUE : (long) value;
  }

  private static boolean isShiftCount(double value) {
    return value > -1 && value < Long.SIZE;
  }

  /** Returns the bits of {@code numpy.floor_divide}. */
  private static double computeFloorQuotient(double dividend, double divisor) {
    double remainder = dividend % divisor;
    // This is an integer but for rounding errors. The nearest one is taken, the lower on a tie.
    double quotient = (dividend - remainder) / divisor;
    quotient -= remainder != 0 && (dividend < 0) != (divisor < 0) ? 1 : 0;
    double floor = Math.floor(quotient);
    return quotient - floor > 0.5 ? floor + 1 : floor;
  }

  /** Returns the remainder with the sign of the divisor. */
  private static double computeModulo(double dividend, double divisor) {
    double remainder = dividend % divisor;
    return remainder == 0 || (remainder < 0) == (divisor < 0) ? remainder : remainder + divisor;
  }
}
