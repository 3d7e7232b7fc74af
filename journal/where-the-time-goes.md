# Where the time goes on 90 brokers

The question is what the machines do while they carry the main job, which of them finish last, and what gives way first when the load exceeds it.
One machine cannot answer it, because 90 brokers and their clients need 420 cores and a network.
