# Independent tests of the first fixes for 0.5.0
