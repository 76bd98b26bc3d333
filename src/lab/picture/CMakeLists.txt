tidal_library(picture tidal_check)
tidal_embed(picture page.html page.js)
