package io.rangelog.runtime;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One side of a connection that several consumers of a client share, so that their frames of one
 * loop pass leave in one socket write. Each consumer has a session, which behaves like a connection
 * of its own.
 *
 * <p>In each direction, frames belong to session 0 until SESSION_SELECT names another. Payloads are
 * not wrapped, so a broker still encodes a delivery once for all of its receivers. The client opens
 * a session by selecting the next unused ID, and ends it with SESSION_CLOSE.
 */
public final class SharedConnection implements ConnectionHandler {
  /** Bounds a connection's broker memory, and spreads many consumers over the delivery loops. */
  public static final int MAX_SESSION_COUNT = 16;

  private static final byte[] EMPTY_PAYLOAD = {};

  private final EventLoop loop;
  private final Connection connection;

  /** Null on the client's side. */
  private final @Nullable Function<Connection, ConnectionHandler> handlerFactory;

  private final Map<Long, Session> sessions = new LinkedHashMap<>();
  private long nextSessionId;
  private long sendingSessionId;
  private long receivingSessionId;
  private long receivedFrameCount;
  private long partialReadCount;
  private boolean hasPartialFrame;
  private long sentBytes;
  private long totalStateBytes;
  private boolean open;
  private boolean closed;

  /** Starts the client's side. {@link #openSession} must follow in the same task. */
  public SharedConnection(EventLoop loop, Network network, String address, Hello hello) {
    this.loop = loop;
    this.handlerFactory = null;
    this.connection = network.connect(loop, address, hello, this);
  }

  private SharedConnection(Network.Accept admission, Connection connection) {
    this.loop = admission.loop();
    this.handlerFactory = admission.handlerFactory();
    this.connection = connection;
    addSession(admission.handlerFactory());
  }

  /** Makes a consume connection call the handler factory of {@code admission} per session. */
  public static Network.Admission admitSessions(Hello hello, Network.Admission admission) {
    return hello.getKind() == ConnectionKind.CLIENT_CONSUME
            && admission instanceof Network.Accept accept
        ? new Network.Accept(
            accept.loop(),
            connection -> new SharedConnection(accept, connection),
            accept.tokenName())
        : admission;
  }

  /** Parses the payload of SESSION_SELECT. */
  public static long readSessionId(byte[] payload) {
    if (payload.length != Long.BYTES) {
      throw new MalformedDataException("session ID has " + payload.length + " bytes instead of 8");
    }
    return ByteBuffer.wrap(payload).getLong();
  }

  public boolean isClosed() {
    return closed;
  }

  public boolean canOpenSession() {
    return !closed && sessions.size() < MAX_SESSION_COUNT;
  }

  /** Opens a session on the client's side, which requires {@link #canOpenSession}. */
  public Session openSession(ConnectionHandler handler) {
    Session session = addSession(unused -> handler);
    session.selectForSending();
    if (open) {
      loop.execute(session::notifyOpen);
    }
    return session;
  }

  /** Returns the count of frames for any session, each of which shows that the peer is alive. */
  public long getReceivedFrameCount() {
    return receivedFrameCount;
  }

  /** Returns the count of reads that completed no frame, which also show that the peer is alive. */
  public long getPartialReadCount() {
    return partialReadCount;
  }

  /** Returns whether a close would discard the received part of a frame. */
  public boolean hasPartialFrame() {
    return hasPartialFrame;
  }

  /** Closes the connection. The handlers of its sessions learn of it in a later task. */
  public void failSessions(String reason) {
    closeConnection();
    Failure failure =
        Failure.newBuilder().setCode(StatusCode.UNAVAILABLE).setMessage(reason).build();
    loop.execute(() -> onClose(failure));
  }

  @Override
  public void onOpen() {
    open = true;
    List.copyOf(sessions.values()).forEach(Session::notifyOpen);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    receivedFrameCount++;
    hasPartialFrame = false;
    if (type == FrameType.SESSION_SELECT) {
      selectForReceiving(readSessionId(payload));
      return;
    }
    // The broker may have sent frames before it learned of the session's end.
    Session session = sessions.get(receivingSessionId);
    if (session == null) {
      return;
    }
    if (type == FrameType.SESSION_CLOSE && handlerFactory != null) {
      session.notifyClose(Failure.newBuilder().setCode(StatusCode.UNAVAILABLE).build());
      if (sessions.isEmpty()) {
        closeConnection();
      }
    } else if (session.handler != null) {
      session.handler.onFrame(type, payload);
    }
  }

  @Override
  public void onPartialFrame() {
    partialReadCount++;
    hasPartialFrame = true;
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
    List.copyOf(sessions.values()).forEach(session -> session.notifyClose(failure));
  }

  private void selectForReceiving(long sessionId) {
    receivingSessionId = sessionId;
    if (sessionId >= 0 && sessionId < nextSessionId) {
      return;
    }
    if (handlerFactory == null || sessionId != nextSessionId || !canOpenSession()) {
      throw new MalformedDataException(
          "cannot open session %d: the next ID is %d, and %d sessions are open"
              .formatted(sessionId, nextSessionId, sessions.size()));
    }
    addSession(handlerFactory).notifyOpen();
  }

  private Session addSession(Function<Connection, ConnectionHandler> factory) {
    Session session = new Session(nextSessionId++);
    sessions.put(session.id, session);
    session.handler = factory.apply(session);
    return session;
  }

  private void closeConnection() {
    closed = true;
    connection.close();
  }

  /** One consumer's part of the connection. A broker that closes a session closes all of them. */
  public final class Session implements Connection {
    private final long id;
    private @Nullable ConnectionHandler handler;
    private boolean openNotified;
    private boolean ended;
    private long stateBytes;

    /** The connection's {@code sentBytes} after this session's last frame. */
    private long lastFrameEndBytes;

    private Session(long id) {
      this.id = id;
    }

    @Override
    public void send(FrameType type, byte[] array, int offset, int length) {
      if (startFrame(length)) {
        connection.send(type, array, offset, length);
      }
    }

    @Override
    public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
      if (startFrame(header.length + body.getSizeBytes())) {
        connection.sendShared(type, header, body);
      }
    }

    @Override
    public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
      connection.notifyWhenDrained(maxQueuedBytes, callback);
    }

    /** Leaves out what follows this session's last frame, so a replay cannot starve the others. */
    @Override
    public int getWireVersion() {
      return connection.getWireVersion();
    }

    @Override
    public long getQueuedBytes() {
      return Math.max(0, connection.getQueuedBytes() - (sentBytes - lastFrameEndBytes));
    }

    @Override
    public void setStateBytes(long sizeBytes) {
      if (!ended && sizeBytes != stateBytes) {
        totalStateBytes += sizeBytes - stateBytes;
        stateBytes = sizeBytes;
        connection.setStateBytes(totalStateBytes);
      }
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      throw new UnsupportedOperationException("session " + id + " is limited by credit instead");
    }

    @Override
    public void close() {
      if (!endSession() || closed) {
        return;
      }
      if (sessions.isEmpty()) {
        closeConnection();
      } else if (handlerFactory != null) {
        failSessions("session " + id + " was closed");
      } else {
        selectForSending();
        connection.send(FrameType.SESSION_CLOSE, EMPTY_PAYLOAD);
      }
    }

    private boolean startFrame(int sizeBytes) {
      if (!ended) {
        selectForSending();
        sentBytes += sizeBytes;
        lastFrameEndBytes = sentBytes;
      }
      return !ended;
    }

    private void selectForSending() {
      if (sendingSessionId != id) {
        sendingSessionId = id;
        connection.send(
            FrameType.SESSION_SELECT, ByteBuffer.allocate(Long.BYTES).putLong(id).array());
      }
    }

    private boolean endSession() {
      setStateBytes(0);
      ended = true;
      return sessions.remove(id) != null;
    }

    private void notifyOpen() {
      if (!ended && !closed && !openNotified && handler != null) {
        openNotified = true;
        handler.onOpen();
      }
    }

    private void notifyClose(Failure failure) {
      if (endSession() && handler != null) {
        handler.onClose(failure);
      }
    }
  }
}
