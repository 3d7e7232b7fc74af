package io.rangelog.cli.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.source.doctree.DocCommentTree;
import com.sun.source.doctree.DocTree;
import com.sun.source.doctree.ParamTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.util.DocTrees;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePath;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.JavaCompiler;
import javax.tools.StandardJavaFileManager;
import javax.tools.ToolProvider;

/** Reads the Javadoc of top-level records from the sources of this repository's modules. */
final class RecordJavadoc {
  private RecordJavadoc() {}

  /** Returns the text of the component's {@code @param} tag on one line, or "" without one. */
  static String readDescription(RecordComponent component) throws IOException {
    for (DocTree tag : readBlockTags(findSourceFile(component.getDeclaringRecord()))) {
      if (tag instanceof ParamTree parameter
          && parameter.getName().getName().contentEquals(component.getName())) {
        return parameter.getDescription().stream()
            .map(Object::toString)
            .collect(joining())
            .replaceAll("\\s+", " ");
      }
    }
    return "";
  }

  private static List<? extends DocTree> readBlockTags(Path sourceFile) throws IOException {
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    try (StandardJavaFileManager files = compiler.getStandardFileManager(null, null, UTF_8)) {
      JavacTask task =
          (JavacTask)
              compiler.getTask(null, files, null, null, null, files.getJavaFileObjects(sourceFile));
      CompilationUnitTree unit = task.parse().iterator().next();
      DocCommentTree comment =
          DocTrees.instance(task)
              .getDocCommentTree(TreePath.getPath(unit, unit.getTypeDecls().getFirst()));
      return comment == null ? List.of() : comment.getBlockTags();
    }
  }

  private static Path findSourceFile(Class<?> type) throws IOException {
    String relativePath = "src/main/java/" + type.getName().replace('.', '/') + ".java";
    try (Stream<Path> modules = Files.list(Path.of(".."))) {
      return modules
          .map(module -> module.resolve(relativePath))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new IOException("no module has " + relativePath));
    }
  }
}
