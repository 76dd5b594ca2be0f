# The region of each viewer address. The longest matching prefix wins.
europe:
  - 192.0.2.0/24
  - 2001:db8:1::/48
america:
  - 198.51.100.0/24
  - 192.0.2.128/25
