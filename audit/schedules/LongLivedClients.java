import io.rangelog.client.RangelogClient;

/** For each line of stdin, every client sends one record with a new producer. */
void main(String[] arguments) throws Exception {
  List<RangelogClient> clients =
      Stream.generate(() -> RangelogClient.connect(arguments[0])).limit(20).toList();
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    List<String> acknowledgedValues = new ArrayList<>();
    for (RangelogClient client : clients) {
      String value = line + "-" + acknowledgedValues.size();
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      client.createProducer(arguments[1]).send(bytes, bytes).get();
      acknowledgedValues.add(value);
    }
    IO.println(String.join(" ", acknowledgedValues));
  }
  clients.forEach(RangelogClient::close);
}
