package io.kelvin.ingest.layout;

import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.Instants;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The value of {@code --time}: one operand, or several with roles, as in {@code
 * reference:time,offset:sst_dtime}. An operand is {@code PATH[=UNITS]}, an ISO 8601 instant or
 * {@link #START}.
 */
public record TimeExpression(Map<Role, String> operands) {
  /** The start time in the file's attributes or product name. */
  public static final String START = "@start";

  /** That start, or the next midnight if it is at most 12 hours later. */
  public static final String NOMINAL_START = "@nominal_start";

  /** What an operand contributes. The calendar fields are in descending order of their units. */
  public enum Role {
    /** The whole time. An operand without a role has this one. */
    TIME,
    REFERENCE,
    OFFSET,
    DATE,
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    HOUR,
    MINUTE,
    SECOND,
    MILLISECOND,
    TIME_OF_DAY,
    /** Its operand is the name of a {@link Rollover}. */
    ROLLOVER;

    public String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** When a time of day belongs to the day after its date. */
  public enum Rollover {
    NONE,
    /** From each decrease by more than 12 hours on, in the order of storage. */
    ON_DECREASE,
    /** If it would otherwise precede the file's start. */
    AFTER_START;

    public String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static final Set<Role> CLOCK_ROLES =
      Collections.unmodifiableSet(EnumSet.range(Role.HOUR, Role.MILLISECOND));

  private static final String ROLE_PREFIX =
      Arrays.stream(Role.values()).map(Role::getKey).collect(Collectors.joining("|", "(?:", "):"));
  private static final Pattern FIRST_ROLE = Pattern.compile(ROLE_PREFIX);
  private static final Pattern SEPARATOR = Pattern.compile(",\\s*(?=[a-z_]+:)");

  private static final List<Set<Role>> WHOLE_TIMES =
      List.of(
          Set.of(Role.TIME),
          Set.of(Role.TIME, Role.REFERENCE),
          Set.of(Role.REFERENCE, Role.OFFSET));
  private static final List<Set<Role>> DATES =
      List.of(
          Set.of(Role.DATE),
          Set.of(Role.YEAR, Role.MONTH, Role.DAY),
          Set.of(Role.YEAR, Role.DAY_OF_YEAR));

  public TimeExpression {
    operands = Collections.unmodifiableMap(new EnumMap<>(operands));
  }

  /** Parses {@code text}, and throws unless its roles make up a time. */
  public static TimeExpression parse(String text) {
    if (!FIRST_ROLE.matcher(text).lookingAt()) {
      return new TimeExpression(Map.of(Role.TIME, text));
    }
    Map<Role, String> operands = new EnumMap<>(Role.class);
    boolean isValid = true;
    for (String term : SEPARATOR.split(text, -1)) {
      String[] parts = term.split(":", 2);
      isValid &=
          FIRST_ROLE.matcher(term).lookingAt()
              && !parts[1].isBlank()
              && operands.put(Role.valueOf(parts[0].toUpperCase(Locale.ROOT)), parts[1].strip())
                  == null;
    }
    TimeExpression expression = new TimeExpression(operands);
    if (!isValid || !expression.isComplete()) {
      throw Failures.createInvalid(
          "--time '%s' is no composite time; expected reference:PATH,offset:PATH, or a date (date:PATH, or year:PATH,month:PATH,day:PATH, or year:PATH,day_of_year:PATH) with either time_of_day:PATH or any of hour, minute, second and millisecond, and optionally rollover:none, on_decrease or after_start"
              .formatted(text));
    }
    return expression;
  }

  private boolean isComplete() {
    Set<Role> dateRoles = EnumSet.range(Role.TIME, Role.DAY_OF_YEAR);
    dateRoles.retainAll(operands.keySet());
    boolean hasClockFields = !Collections.disjoint(operands.keySet(), CLOCK_ROLES);
    return WHOLE_TIMES.contains(operands.keySet())
        || (DATES.contains(dateRoles)
            && !(hasClockFields && hasRole(Role.TIME_OF_DAY))
            && (!hasRole(Role.ROLLOVER) || findRollover() != null));
  }

  public boolean hasRole(Role role) {
    return operands.containsKey(role);
  }

  public String getOperand(Role role) {
    return Objects.requireNonNull(operands.get(role));
  }

  public @Nullable Rollover findRollover() {
    return Arrays.stream(Rollover.values())
        .filter(mode -> mode.getKey().equals(operands.get(Role.ROLLOVER)))
        .findFirst()
        .orElse(null);
  }

  public TimeExpression withOperand(Role role, String operand) {
    Map<Role, String> extended = new EnumMap<>(operands);
    extended.put(role, operand);
    return new TimeExpression(extended);
  }

  /**
   * Returns whether {@code path} names an offset, a calendar field or a time of day of this time.
   */
  public boolean hasPart(String path) {
    return operands.entrySet().stream()
        .filter(
            entry ->
                !Set.of(Role.TIME, Role.REFERENCE, Role.DATE, Role.ROLLOVER)
                    .contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(part -> PathPattern.matches(part, path) || PathPattern.matches(path, part));
  }

  /** Returns whether an operand is a literal instant, which is true of one file only. */
  public boolean hasInstant() {
    return operands.values().stream().anyMatch(operand -> Instants.parse(operand).isPresent());
  }

  /** Returns whether an operand needs the file's start. */
  public boolean hasStart() {
    return operands.values().stream().anyMatch(TimeExpression::isStart);
  }

  private static boolean isStart(String operand) {
    return operand.equals(START) || operand.equals(NOMINAL_START);
  }

  /** Returns the variables among the operands, without their units. */
  public List<String> listPaths() {
    return listVariableOperands().stream().map(TimeExpression::getPath).toList();
  }

  /** Returns the operands of the form {@code PATH[=UNITS]}. */
  public List<String> listVariableOperands() {
    return operands.entrySet().stream()
        .filter(entry -> entry.getKey() != Role.ROLLOVER)
        .map(Map.Entry::getValue)
        .filter(operand -> !isStart(operand) && Instants.parse(operand).isEmpty())
        .filter(operand -> !operand.equals(IngestOptions.DATE_TIME_TAG_NAME))
        .toList();
  }

  /** Returns the operand for {@code path}. The last = precedes the units, which may be empty. */
  public static String formatOperand(String path) {
    return path.contains("=") ? path + "=" : path;
  }

  /** Returns the PATH of the operand {@code PATH[=UNITS]}. */
  public static String getPath(String operand) {
    int separator = operand.lastIndexOf('=');
    return separator < 0 ? operand : operand.substring(0, separator).strip();
  }

  /** Returns the UNITS of the operand {@code PATH[=UNITS]}. */
  public static @Nullable String findUnits(String operand) {
    int separator = operand.lastIndexOf('=');
    String units = separator < 0 ? "" : operand.substring(separator + 1).strip();
    return units.isEmpty() ? null : units;
  }

  @Override
  public String toString() {
    return operands.keySet().equals(Set.of(Role.TIME))
        ? getOperand(Role.TIME)
        : operands.entrySet().stream()
            .map(entry -> entry.getKey().getKey() + ":" + entry.getValue())
            .collect(Collectors.joining(","));
  }
}
