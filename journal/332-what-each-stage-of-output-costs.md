# 332: What each stage of output costs
