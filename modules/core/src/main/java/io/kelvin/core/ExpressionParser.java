package io.kelvin.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Parses an expression with Python's syntax and precedence, by precedence climbing. */
final class ExpressionParser {
  private static final int OR_PRECEDENCE = 1;
  private static final int NOT_PRECEDENCE = 3;
  private static final int COMPARISON_PRECEDENCE = 4;
  private static final int UNARY_PRECEDENCE = 11;

  private record Infix(Operator operator, int precedence) {}

  /**
   * A subtree.
   *
   * @param nodeCount counts a shared term of a chained comparison once per use
   * @param isConstant whether it has no variable
   * @param isBareBitwise whether it is an operation {@code & | ^} without parentheses around it
   */
  private record Node(
      Expression expression, int depth, int nodeCount, boolean isConstant, boolean isBareBitwise) {
    static Node createLeaf(Expression expression) {
      return new Node(expression, 1, 1, expression instanceof Expression.Constant, false);
    }

    /** Returns a subtree of the same size that is {@code replacement} in parentheses. */
    Node enclose(Expression replacement) {
      return new Node(replacement, depth, nodeCount, isConstant, false);
    }
  }

  private static final Map<String, Infix> INFIX_OPERATORS =
      Map.ofEntries(
          defineInfix("or", Operator.OR, OR_PRECEDENCE),
          defineInfix("and", Operator.AND, 2),
          defineInfix("<", Operator.LESS, COMPARISON_PRECEDENCE),
          defineInfix("<=", Operator.LESS_EQUAL, COMPARISON_PRECEDENCE),
          defineInfix(">", Operator.GREATER, COMPARISON_PRECEDENCE),
          defineInfix(">=", Operator.GREATER_EQUAL, COMPARISON_PRECEDENCE),
          defineInfix("==", Operator.EQUAL, COMPARISON_PRECEDENCE),
          defineInfix("!=", Operator.NOT_EQUAL, COMPARISON_PRECEDENCE),
          defineInfix("|", Operator.BIT_OR, 5),
          defineInfix("^", Operator.BIT_XOR, 6),
          defineInfix("&", Operator.BIT_AND, 7),
          defineInfix("<<", Operator.SHIFT_LEFT, 8),
          defineInfix(">>", Operator.SHIFT_RIGHT, 8),
          defineInfix("+", Operator.ADD, 9),
          defineInfix("-", Operator.SUBTRACT, 9),
          defineInfix("*", Operator.MULTIPLY, 10),
          defineInfix("/", Operator.DIVIDE, 10),
          defineInfix("//", Operator.FLOOR_DIVIDE, 10),
          defineInfix("%", Operator.MODULO, 10));
  private static final Map<String, String> REPLACEMENTS =
      Map.of("=", "==", "&&", "and", "||", "or", "!", "not", "AND", "and", "OR", "or");
  private static final Map<String, Operator> FUNCTIONS = new TreeMap<>();

  static {
    for (Operator operator : Operator.values()) {
      if (operator.isFunction()) {
        FUNCTIONS.put(operator.getFunctionName(), operator);
      }
    }
  }

  private final ExpressionLexer lexer;
  private final boolean isVersion0;
  private final boolean checksBitOperations;
  private final boolean hasBooleanLiterals;
  private final Conditions conditions = new Conditions();

  /** The outermost expression is level 0. */
  private int nesting = -1;

  private ExpressionParser(ExpressionLexer lexer, LanguageVersion version) {
    this.lexer = lexer;
    isVersion0 = version == LanguageVersion.V0;
    checksBitOperations = version.isAtLeast(LanguageVersion.V2);
    hasBooleanLiterals = version.isAtLeast(LanguageVersion.V3);
  }

  /** Parses {@code text}; errors name {@code field}. */
  static Expression parse(String text, String field, LanguageVersion version) {
    if (text.length() > QueryLimits.MAX_EXPRESSION_LENGTH) {
      throw QueryFields.createError(
          "%s has %d characters; the limit is %d",
          field, text.length(), QueryLimits.MAX_EXPRESSION_LENGTH);
    }
    ExpressionParser parser = new ExpressionParser(new ExpressionLexer(text, field), version);
    Node root = parser.parseConditional();
    if (parser.lexer.getKind() != ExpressionLexer.Kind.END) {
      throw parser.createUnexpectedTokenError("an operator");
    }
    return root.expression();
  }

  private static Map.Entry<String, Infix> defineInfix(
      String symbol, Operator operator, int precedence) {
    return Map.entry(symbol, new Infix(operator, precedence));
  }

  private Node parseConditional() {
    Node value = parseInfix(OR_PRECEDENCE);
    if (!lexer.acceptSymbol("if")) {
      return value;
    }
    Node condition = parseInfix(OR_PRECEDENCE);
    expectSymbol("else");
    enterNesting();
    Node alternative = parseConditional();
    nesting--;
    return combine(Operator.CONDITIONAL, condition, value, alternative);
  }

  private Node parseInfix(int minPrecedence) {
    enterNesting();
    int startOffset = lexer.getOffset();
    Node left = parsePrefix(minPrecedence);
    Infix infix;
    while ((infix = INFIX_OPERATORS.get(lexer.getSymbol())) != null
        && infix.precedence() >= minPrecedence) {
      if (infix.precedence() == COMPARISON_PRECEDENCE) {
        left = parseComparisons(left, startOffset);
      } else {
        lexer.advance();
        Operator operator =
            isVersion0 && infix.operator() == Operator.FLOOR_DIVIDE
                ? Operator.FLOOR_DIVIDE_V0
                : infix.operator();
        left = combine(operator, left, parseInfix(infix.precedence() + 1));
      }
    }
    nesting--;
    return left;
  }

  /**
   * Parses a chain of one or more comparisons, whose term {@code first} is at {@code startOffset}.
   */
  private Node parseComparisons(Node first, int startOffset) {
    Node chain = first;
    Node left = first;
    boolean isAmbiguous = isBareMixedBitwise(first);
    Infix infix;
    for (int index = 0;
        (infix = INFIX_OPERATORS.get(lexer.getSymbol())) != null
            && infix.precedence() == COMPARISON_PRECEDENCE;
        index++) {
      lexer.advance();
      Node right = parseInfix(COMPARISON_PRECEDENCE + 1);
      isAmbiguous |= (index > 0 && left.isBareBitwise()) || isBareMixedBitwise(right);
      Node comparison =
          combine(
              infix.operator(), convertToThreshold(left, right), convertToThreshold(right, left));
      chain = index == 0 ? comparison : combine(Operator.AND, chain, comparison);
      left = right;
    }
    if (isAmbiguous && !isVersion0) {
      throw lexer.createError(
          ("& | ^ bind more tightly than comparisons; write \"%s\", or put the bitwise operation"
                  + " in parentheses, for the comparison")
              .formatted(conditions.parenthesizeComparisons(lexer.getSourceFrom(startOffset))),
          startOffset);
    }
    return chain;
  }

  private boolean isBareMixedBitwise(Node term) {
    return term.isBareBitwise() && conditions.mixesConditionAndNumber(term.expression());
  }

  /**
   * Returns {@code term} unless it is a constant whose value depends on the type of {@code other}.
   */
  private Node convertToThreshold(Node term, Node other) {
    if (isVersion0
        || !term.isConstant()
        || !(other.expression() instanceof Expression.Variable(String name))
        || Expression.COORDINATE_NAMES.contains(name)) {
      return term;
    }
    double value = term.expression().evaluate(_ -> Double.NaN);
    double rounded = (float) value;
    return Double.isFinite(rounded) && rounded != value
        ? term.enclose(new Expression.Threshold(value, name))
        : term;
  }

  /** Returns the value of {@code operand} as a number: neither a bare variable nor a condition. */
  private Node applyUnaryPlus(Node operand) {
    return isVersion0
        ? operand
        : combine(Operator.MULTIPLY, operand, Node.createLeaf(new Expression.Constant(1)));
  }

  private Node createVariable(String name) {
    Expression variable = new Expression.Variable(name);
    return Node.createLeaf(
        name.equals(Expression.LONGITUDE) && !isVersion0
            ? new Expression.Operation(Operator.WRAP_LONGITUDE, List.of(variable))
            : variable);
  }

  private Node parsePrefix(int minPrecedence) {
    if (minPrecedence <= NOT_PRECEDENCE && lexer.acceptSymbol("not")) {
      return combine(Operator.NOT, parseInfix(NOT_PRECEDENCE));
    }
    if (lexer.acceptSymbol("-")) {
      return combine(Operator.NEGATE, parseInfix(UNARY_PRECEDENCE));
    }
    int startOffset = lexer.getOffset();
    if (lexer.acceptSymbol("~")) {
      Node operand = parseInfix(UNARY_PRECEDENCE);
      boolean isLogical = !isVersion0 && conditions.isCondition(operand.expression());
      if (checksBitOperations && !isLogical && conditions.hasOnlyConditions(operand.expression())) {
        throw lexer.createError(
            "~ of arithmetic on conditions would invert the bits of a number; join the conditions with & or |, or write \"not\" for the ~",
            startOffset);
      }
      return combine(isLogical ? Operator.NOT : Operator.BIT_NOT, operand);
    }
    if (lexer.acceptSymbol("+")) {
      return applyUnaryPlus(parseInfix(UNARY_PRECEDENCE));
    }
    Node base = parseAtom();
    return lexer.acceptSymbol("**")
        ? combine(Operator.POWER, base, parseInfix(UNARY_PRECEDENCE))
        : base;
  }

  private Node parseAtom() {
    if (lexer.getKind() == ExpressionLexer.Kind.NUMBER) {
      Expression constant = new Expression.Constant(lexer.getNumber());
      if (hasBooleanLiterals && lexer.isBooleanLiteral()) {
        conditions.addBooleanLiteral(constant);
      }
      Node leaf = Node.createLeaf(constant);
      if (checksBitOperations && lexer.getRemainderSign() != 0) {
        // The sum has the same value, and shows BitOperations that the literal was rounded.
        Expression remainder = new Expression.Constant(lexer.getRemainderSign());
        leaf = leaf.enclose(new Expression.Operation(Operator.ADD, List.of(constant, remainder)));
      }
      lexer.advance();
      return leaf;
    }
    if (lexer.getKind() == ExpressionLexer.Kind.NAME) {
      String name = lexer.getText();
      lexer.advance();
      return lexer.getSymbol().equals("(") ? parseCall(name) : createVariable(name);
    }
    if (!lexer.acceptSymbol("(")) {
      throw createUnexpectedTokenError("a number, a variable or \"(\"");
    }
    Node inner = parseConditional();
    expectSymbol(")");
    return inner.enclose(inner.expression());
  }

  private Node parseCall(String name) {
    Operator operator = FUNCTIONS.get(name);
    if (operator == null) {
      throw lexer.createError(
          "unknown function %s (the functions are %s)"
              .formatted(Json.describe(name), String.join(", ", FUNCTIONS.keySet())));
    }
    expectSymbol("(");
    List<Node> arguments = new ArrayList<>();
    while (!lexer.getSymbol().equals(")")) {
      arguments.add(parseConditional());
      if (!lexer.acceptSymbol(",")) {
        break;
      }
    }
    expectSymbol(")");
    boolean isVariadic = operator == Operator.MIN || operator == Operator.MAX;
    if (isVariadic ? arguments.isEmpty() : arguments.size() != operator.getOperandCount()) {
      throw lexer.createError(
          "%s takes %s argument(s), got %d"
              .formatted(
                  name, isVariadic ? "1 or more" : operator.getOperandCount(), arguments.size()));
    }
    if (!isVariadic) {
      return combine(operator, arguments.toArray(new Node[0]));
    }
    Node result = arguments.getFirst();
    for (Node argument : arguments.subList(1, arguments.size())) {
      result = combine(operator, result, argument);
    }
    return arguments.size() == 1 ? applyUnaryPlus(result) : result;
  }

  private Node combine(Operator operator, Node... operands) {
    Expression[] expressions = new Expression[operands.length];
    int depth = 1;
    int nodeCount = 1;
    boolean isConstant = true;
    for (int index = 0; index < operands.length; index++) {
      expressions[index] = operands[index].expression();
      depth = Math.max(depth, operands[index].depth() + 1);
      nodeCount += operands[index].nodeCount();
      isConstant &= operands[index].isConstant();
    }
    if (depth > QueryLimits.MAX_EXPRESSION_DEPTH) {
      throw lexer.createError(
          "the operations are more than " + QueryLimits.MAX_EXPRESSION_DEPTH + " levels deep");
    }
    if (nodeCount > QueryLimits.MAX_EXPRESSION_NODE_COUNT) {
      throw lexer.createError(
          "more than " + QueryLimits.MAX_EXPRESSION_NODE_COUNT + " operators and operands");
    }
    boolean isBitwise =
        operator == Operator.BIT_AND || operator == Operator.BIT_OR || operator == Operator.BIT_XOR;
    return new Node(
        new Expression.Operation(operator, List.of(expressions)),
        depth,
        nodeCount,
        isConstant,
        isBitwise);
  }

  private void enterNesting() {
    if (++nesting > QueryLimits.MAX_EXPRESSION_NESTING) {
      throw lexer.createError(
          "the nesting is more than " + QueryLimits.MAX_EXPRESSION_NESTING + " levels deep");
    }
  }

  private void expectSymbol(String symbol) {
    if (!lexer.acceptSymbol(symbol)) {
      throw createUnexpectedTokenError(Json.describe(symbol));
    }
  }

  private KelvinException createUnexpectedTokenError(String expected) {
    if (lexer.getKind() == ExpressionLexer.Kind.END) {
      return lexer.createError("expected " + expected + ", got the end of the text");
    }
    String replacement = REPLACEMENTS.get(lexer.getText());
    String hint = replacement == null ? "" : " (write \"" + replacement + "\")";
    return lexer.createError(
        "expected " + expected + ", got " + Json.describe(lexer.getText()) + hint);
  }
}
