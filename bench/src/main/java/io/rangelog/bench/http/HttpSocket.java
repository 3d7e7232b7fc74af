package io.rangelog.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;

/** One plaintext connection, with a fraction of the JDK client's cost per request. */
final class HttpSocket implements AutoCloseable {
  private static final String LENGTH_PREFIX = "content-length: ";

  private final Socket socket;
  private final InputStream input;
  private final OutputStream output;

  HttpSocket(URI url) throws IOException {
    socket = new Socket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
    output = new BufferedOutputStream(socket.getOutputStream());
  }

  /** Returns the body of a successful response. */
  byte[] sendRequest(String methodAndPath, byte[] body) throws IOException {
    // With HTTP/1.0, an event stream has no chunk headers.
    String head =
        methodAndPath
            + " HTTP/1.0\r\nConnection: keep-alive\r\n"
            + LENGTH_PREFIX
            + body.length
            + "\r\n\r\n";
    output.write(head.getBytes(UTF_8));
    output.write(body);
    output.flush();
    String statusLine = readLine();
    int lengthBytes = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith(LENGTH_PREFIX)) {
        lengthBytes = Integer.parseInt(line.substring(LENGTH_PREFIX.length()));
      }
    }
    byte[] response = new byte[lengthBytes];
    input.readNBytes(response, 0, lengthBytes);
    if (!statusLine.startsWith("HTTP/1.1 2")) {
      throw new IOException(methodAndPath + ": " + statusLine + " " + new String(response, UTF_8));
    }
    return response;
  }

  byte[] sendRequest(String methodAndPath, String body) throws IOException {
    return sendRequest(methodAndPath, body.getBytes(UTF_8));
  }

  BufferedReader openEvents(String path) throws IOException {
    sendRequest("GET " + path, "");
    return new BufferedReader(new InputStreamReader(input, UTF_8), 1 << 16);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the broker closed the connection");
      }
      line.write(next);
    }
    return line.toString(UTF_8).strip();
  }
}
