package io.rangelog.storage.engine;

import java.util.AbstractList;
import java.util.function.IntFunction;

/** A list that computes each element on access, because all of them would not fit the heap. */
final class ComputedList<T> extends AbstractList<T> {
  private final int size;
  private final IntFunction<T> elementFactory;

  ComputedList(int size, IntFunction<T> elementFactory) {
    this.size = size;
    this.elementFactory = elementFactory;
  }

  @Override
  public T get(int index) {
    return elementFactory.apply(index);
  }

  @Override
  public int size() {
    return size;
  }
}
