package io.rangelog.runtime.file;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.util.Optional;

/** Uses {@code java.lang.foreign} by reflection, because this module is compiled for Java 17. */
final class NativeCalls {
  private static final String PACKAGE_PREFIX = "java.lang.foreign.";

  private NativeCalls() {}

  /** Links a C function that returns an int. {@code layoutNames} are fields of ValueLayout. */
  static MethodHandle linkFunction(String name, String... layoutNames)
      throws ReflectiveOperationException {
    Class<?> linkerClass = loadClass("Linker");
    Class<?> layoutClass = loadClass("MemoryLayout");
    Class<?> descriptorClass = loadClass("FunctionDescriptor");
    Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
    Optional<?> symbol =
        (Optional<?>)
            loadClass("SymbolLookup").getMethod("find", String.class).invoke(lookup, name);
    Object[] parameters = (Object[]) Array.newInstance(layoutClass, layoutNames.length);
    for (int index = 0; index < parameters.length; index++) {
      parameters[index] = getLayout(layoutNames[index]);
    }
    Object descriptor =
        descriptorClass
            .getMethod("of", layoutClass, parameters.getClass())
            .invoke(null, getLayout("JAVA_INT"), parameters);
    Object options = Array.newInstance(loadClass("Linker$Option"), 0);
    return (MethodHandle)
        linkerClass
            .getMethod(
                "downcallHandle", loadClass("MemorySegment"), descriptorClass, options.getClass())
            .invoke(linker, symbol.orElseThrow(), descriptor, options);
  }

  static Object createAutomaticArena() throws ReflectiveOperationException {
    return loadClass("Arena").getMethod("ofAuto").invoke(null);
  }

  static Class<?> loadClass(String simpleName) throws ClassNotFoundException {
    return Class.forName(PACKAGE_PREFIX + simpleName);
  }

  private static Object getLayout(String name) throws ReflectiveOperationException {
    return loadClass("ValueLayout").getField(name).get(null);
  }
}
