package io.rangelog.bench.proxy;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Limits;
import io.rangelog.runtime.HostAndPort;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;

/** A blocking socket that carries frames. One thread reads, one writes, and any may close it. */
final class FrameSocket implements Closeable {
  /** Precedes the first frame of each direction. */
  private static final int MAGIC = 0x524c4f47;

  private static final int BUFFER_BYTES = 64 << 10;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;
  private boolean hasReadMagic;

  FrameSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES));
    output.writeInt(MAGIC);
  }

  static FrameSocket connect(String address) throws IOException {
    HostAndPort target = HostAndPort.parse(address);
    return new FrameSocket(new Socket(target.host(), target.port()));
  }

  ProxiedFrame readFrame() throws IOException {
    if (!hasReadMagic && input.readInt() != MAGIC) {
      throw new IOException("the peer does not use the Rangelog protocol");
    }
    hasReadMagic = true;
    int length = input.readInt();
    if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
      throw new IOException("frame length " + length + " is out of bounds");
    }
    FrameType type = FrameType.fromCode(input.readByte());
    byte[] payload = new byte[length];
    input.readFully(payload);
    return new ProxiedFrame(type, payload);
  }

  void writeFrame(ProxiedFrame frame) throws IOException {
    output.writeInt(frame.getPayload().length);
    output.writeByte(frame.getType().getCode());
    output.write(frame.getPayload());
    output.flush();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
