# Making CI steady

Three of four submissions had been refused for a test that fails now and then.
