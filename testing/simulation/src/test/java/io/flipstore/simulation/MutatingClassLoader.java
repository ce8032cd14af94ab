package io.flipstore.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.util.function.Consumer;

/** Loads its own copy of the project's classes, with the body of one method replaced. */
final class MutatingClassLoader extends ClassLoader {
  private final String className;
  private final String methodName;
  private final Consumer<CodeBuilder> body;

  MutatingClassLoader(String className, String methodName, Consumer<CodeBuilder> body) {
    super(MutatingClassLoader.class.getClassLoader());
    this.className = className;
    this.methodName = methodName;
    this.body = body;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("io.flipstore.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes =
          name.equals(className) ? replaceMethod(input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] replaceMethod(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    if (model.methods().stream()
        .noneMatch(method -> method.methodName().equalsString(methodName))) {
      throw new IllegalArgumentException(className + " has no method " + methodName);
    }
    return ClassFile.of()
        .transformClass(
            model,
            (builder, element) -> {
              if (element instanceof MethodModel method
                  && method.methodName().equalsString(methodName)) {
                builder.withMethodBody(
                    method.methodName(), method.methodType(), method.flags().flagsMask(), body);
              } else {
                builder.with(element);
              }
            });
  }
}
