package io.rangelog.client;

import java.io.IOException;
import java.io.InputStream;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;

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

  private static byte[] addCounting(byte[] classBytes) {
    ClassWriter writer = new ClassWriter(/* flags= */ 0);
    ClassVisitor visitor =
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new ReadCountingVisitor(
                super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        };
    new ClassReader(classBytes).accept(visitor, /* parsingOptions= */ 0);
    return writer.toByteArray();
  }

  private static final class ReadCountingVisitor extends MethodVisitor {
    ReadCountingVisitor(MethodVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      if (opcode == Opcodes.GETFIELD) {
        String counterName = Type.getInternalName(FieldReadCounter.class);
        visitMethodInsn(Opcodes.INVOKESTATIC, counterName, "countRead", "()V", false);
      }
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }
  }
}
