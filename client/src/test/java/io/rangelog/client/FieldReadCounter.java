package io.rangelog.client;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;

/**
 * Loads a second copy of the client, in which the send path counts each read of a field. Any visit
 * of a record or a topic reads one, so the count measures work without a clock.
 */
public final class FieldReadCounter extends ClassLoader {
  private static final String COPIED_PREFIX = "io.rangelog.client.";
  private static final String COUNTED_PREFIX = "io.rangelog.client.produce.";
  private static final ThreadLocal<long[]> READ_COUNT = ThreadLocal.withInitial(() -> new long[1]);

  FieldReadCounter() {
    super(FieldReadCounter.class.getClassLoader());
  }

  /** The instrumented code calls this. */
  public static void countRead() {
    READ_COUNT.get()[0]++;
  }

  /** Returns the reads of the current thread. */
  public static long getReadCount() {
    return READ_COUNT.get()[0];
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(COPIED_PREFIX) || name.equals(FieldReadCounter.class.getName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] original = input.readAllBytes();
      byte[] bytes = name.startsWith(COUNTED_PREFIX) ? addCounting(original) : original;
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] addCounting(byte[] classBytes) {
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofClassLoading(getParent())));
    ClassDesc counter = ClassDesc.of(FieldReadCounter.class.getName());
    return classFile.transformClass(
        classFile.parse(classBytes),
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              if (element instanceof FieldInstruction field && field.opcode() == Opcode.GETFIELD) {
                code.invokestatic(counter, "countRead", ConstantDescs.MTD_void);
              }
              code.with(element);
            }));
  }
}
