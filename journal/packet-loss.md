# Hiding packet loss
