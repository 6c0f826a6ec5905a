package io.kelvin.cli.launcher;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The JVM ignores a pattern that matches nothing, so a renamed kernel would silently be slow. */
class CompilerDirectivesTest {
  private static final Map<String, Path> CLASS_FILES = new HashMap<>();
  private static final List<FileSystem> JARS = new ArrayList<>();

  @BeforeAll
  static void listClasses() throws IOException {
    addClasses(Path.of(URI.create("jrt:/java.base")));
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      if (entry.endsWith(".jar")) {
        JARS.add(FileSystems.newFileSystem(Path.of(entry)));
        addClasses(JARS.getLast().getPath("/"));
      } else if (Path.of(entry).endsWith("classes")) {
        addClasses(Path.of(entry));
      }
    }
  }

  @AfterAll
  static void closeJars() throws IOException {
    for (FileSystem jar : JARS) {
      jar.close();
    }
  }

  static Stream<String> readPatterns() throws IOException {
    return Pattern.compile("\"[+-]?([^\"\\s]+\\.[^\"\\s]+)\"")
        .matcher(Files.readString(Path.of("src/main/conf/compiler-directives.json")))
        .results()
        .map(result -> result.group(1));
  }

  @ParameterizedTest
  @MethodSource("readPatterns")
  void patternMatchesMethod(String pattern) throws IOException {
    assertTrue(
        pattern.matches("\\*?[^*.]*\\*?\\.\\*?[^*.]*\\*?"),
        pattern + " has a wildcard inside a name, which the JVM rejects");
    assertTrue(matchesMethod(pattern), pattern + " matches no method");
  }

  @Test
  void detectsAbsentClassesAndMethods() throws IOException {
    assertFalse(matchesMethod("io/kelvin/scan/Absent*.*"));
    assertFalse(matchesMethod("io/kelvin/scan/*.absent*"));
  }

  private static boolean matchesMethod(String pattern) throws IOException {
    String[] names = pattern.split("\\.", 2);
    Predicate<String> matchesClass = compileWildcards(names[0]);
    for (Map.Entry<String, Path> entry : CLASS_FILES.entrySet()) {
      if (matchesClass.test(entry.getKey())
          && ClassFile.of().parse(entry.getValue()).methods().stream()
              .map(method -> method.methodName().stringValue())
              .anyMatch(compileWildcards(names[1]))) {
        return true;
      }
    }
    return false;
  }

  private static Predicate<String> compileWildcards(String name) {
    return Pattern.compile(Pattern.quote(name).replace("*", "\\E.*\\Q")).asMatchPredicate();
  }

  private static void addClasses(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      files
          .filter(file -> file.toString().endsWith(".class"))
          .forEach(
              file ->
                  CLASS_FILES.put(root.relativize(file).toString().replace(".class", ""), file));
    }
  }
}
